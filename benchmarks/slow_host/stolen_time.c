// An LD_PRELOAD library that imitates a host which deschedules virtual cores.
//
// STOLEN_TIME_FILE has a periodic schedule for each core. A thread that wakes up, sends or reads the clock on a core in a
// stolen interval spins there under SCHED_FIFO until that interval ends. So the kernel places wake-ups on a stolen core as
// if it were idle, which it would not do beside an ordinary SCHED_FIFO process. Needs root.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// slow_host.py has the same layout.
enum { CORE_COUNT = 64, SLOT_COUNT = 1 << 17, SLOT_NANOS = 100000, THREAD_ID_COUNT = 1 << 22 };
static struct {
  uint16_t remaining_slots[CORE_COUNT][SLOT_COUNT];
  _Atomic uint32_t stalled_micros_by_thread_id[THREAD_ID_COUNT];
} *schedule;

#define CALL_NEXT(name, ...) ({ static typeof(name) *next; if (!next) next = dlsym(RTLD_NEXT, #name); next(__VA_ARGS__); })

__attribute__((constructor)) static void map_schedule(void) {
  int descriptor = open(getenv("STOLEN_TIME_FILE"), O_RDWR);
  void *address = mmap(NULL, sizeof *schedule, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) abort();
  close(descriptor);
  schedule = address;
}

static long get_nanos(void) {
  struct timespec now;
  CALL_NEXT(clock_gettime, CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}

// Releases held_mutex for the stall, unless it is null: a thread that has not run yet would not hold it.
static void stall_if_stolen(pthread_mutex_t *held_mutex) {
  if (!schedule) return;
  long start_nanos = get_nanos(), slot = start_nanos / SLOT_NANOS;
  long remaining_slots = schedule->remaining_slots[sched_getcpu() % CORE_COUNT][slot % SLOT_COUNT];
  if (!remaining_slots) return;
  int saved_errno = errno, policy = sched_getscheduler(0);
  if (held_mutex) pthread_mutex_unlock(held_mutex);
  sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1});
  long end_nanos = (slot + remaining_slots) * SLOT_NANOS, spin_nanos = end_nanos - get_nanos();
  while (get_nanos() < end_nanos) __builtin_ia32_pause();
  if (spin_nanos > 0) schedule->stalled_micros_by_thread_id[gettid()] += spin_nanos / 1000;
  sched_setscheduler(0, policy, &(struct sched_param){0});
  if (held_mutex) pthread_mutex_lock(held_mutex);
  errno = saved_errno;
}

#define STALL_AFTER(held_mutex, name, ...) { int result = CALL_NEXT(name, __VA_ARGS__); stall_if_stolen(held_mutex); return result; }
#define STALL_BEFORE(name, ...) { stall_if_stolen(NULL); return CALL_NEXT(name, __VA_ARGS__); }

int pthread_cond_wait(pthread_cond_t *condition, pthread_mutex_t *mutex) STALL_AFTER(mutex, pthread_cond_wait, condition, mutex)
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline)
  STALL_AFTER(mutex, pthread_cond_timedwait, condition, mutex, deadline)
int epoll_wait(int descriptor, struct epoll_event *events, int count, int timeout_millis)
  STALL_AFTER(NULL, epoll_wait, descriptor, events, count, timeout_millis)
int epoll_pwait2(int descriptor, struct epoll_event *events, int count, const struct timespec *timeout, const sigset_t *mask)
  STALL_AFTER(NULL, epoll_pwait2, descriptor, events, count, timeout, mask)
int poll(struct pollfd *descriptors, nfds_t count, int timeout_millis) STALL_AFTER(NULL, poll, descriptors, count, timeout_millis)
int clock_gettime(clockid_t clock, struct timespec *now) STALL_BEFORE(clock_gettime, clock, now)
ssize_t write(int descriptor, const void *bytes, size_t length) STALL_BEFORE(write, descriptor, bytes, length)
ssize_t send(int descriptor, const void *bytes, size_t length, int flags) STALL_BEFORE(send, descriptor, bytes, length, flags)
