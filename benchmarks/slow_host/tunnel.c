// tunnel DELAY_MICROS
// Connects two new TUN devices, "voters" and "slow", and delays every packet, also between two voters.
// The voters share VOTER_ADDRESS and reach each other at VOTER_ALIAS. The threads named "tunnel-slow" stand for the slow
// machine's user-space tunnel, and belong on its cores.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

// Both have the same Internet checksum, so a translated packet stays valid.
#define VOTER_ADDRESS "10.214.0.1"
#define VOTER_ALIAS "10.213.0.2"
enum { MAX_PACKET_BYTES = 65536 };

struct packet { struct packet *next; long due_micros; ssize_t length; char bytes[]; };

static long get_micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int open_device(const char *name) {
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  strcpy(request.ifr_name, name);
  int descriptor = open("/dev/net/tun", O_RDWR);
  if (ioctl(descriptor, TUNSETIFF, &request) < 0) { perror("TUNSETIFF"); exit(2); }
  return descriptor;
}

static void *copy_packets(void *argument) {
  int *descriptors = argument;
  char buffer[MAX_PACKET_BYTES];
  for (ssize_t length; (length = read(descriptors[0], buffer, sizeof buffer)) > 0;) (void)!write(descriptors[1], buffer, length);
  exit(2);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 2) return 2;
  long delay_micros = atol(arguments[1]);
  int voter_device = open_device("voters"), slow_device = open_device("slow"), sockets[2], buffer_bytes = 64 << 20;
  socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets);
  int copies[2][2] = {{slow_device, sockets[1]}, {sockets[1], slow_device}};
  for (int i = 0; i < 2; i++) {
    pthread_t thread;
    setsockopt(sockets[i], SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
    pthread_create(&thread, NULL, copy_packets, copies[i]);
    pthread_setname_np(thread, "tunnel-slow");
  }
  in_addr_t voter_address = inet_addr(VOTER_ADDRESS), voter_alias = inet_addr(VOTER_ALIAS);
  struct pollfd inputs[] = {{voter_device, POLLIN, 0}, {sockets[0], POLLIN, 0}};
  struct packet *head = NULL, *tail = NULL;
  char buffer[MAX_PACKET_BYTES];
  for (;;) {
    while (head && head->due_micros <= get_micros()) {
      struct packet *packet = head;
      struct iphdr *header = (struct iphdr *)packet->bytes;
      if (header->saddr == voter_address) header->saddr = voter_alias;
      if (header->daddr == voter_alias) header->daddr = voter_address;
      if (header->version == 4) (void)!write(header->daddr == voter_address ? voter_device : sockets[0], packet->bytes, packet->length);
      head = packet->next;
      free(packet);
    }
    long timeout_micros = head ? head->due_micros - get_micros() : 100000;
    if (ppoll(inputs, 2, &(struct timespec){0, timeout_micros > 0 ? timeout_micros * 1000 : 0}, NULL) <= 0) continue;
    for (int i = 0; i < 2; i++) {
      ssize_t length = inputs[i].revents ? read(inputs[i].fd, buffer, sizeof buffer) : 0;
      if (length <= 0) continue;
      struct packet *packet = malloc(sizeof *packet + length);
      *packet = (struct packet){NULL, get_micros() + delay_micros, length};
      memcpy(packet->bytes, buffer, length);
      if (head) tail->next = packet; else head = packet;
      tail = packet;
    }
  }
}
