// Sends pgbench/purchase.sql's statement in an open loop over many connections, and prints the
// latency from the intended start. pgbench scans all its sockets for each event, which with
// thousands of connections takes longer than the statement. Needs pgbench/load.sh's data.
//
//   cc -O2 -pthread -I"$(pg_config --includedir)" connection_latency.c -lpq -lm -o connection_latency
//   ./connection_latency CONNECTION_STRING CONNECTION_COUNT RATE WINDOW_SECONDS WINDOW_COUNT
#define _GNU_SOURCE
#include <libpq-fe.h>
#include <math.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { LOGIN_THREAD_COUNT = 8, EVENT_COUNT = 100, SEAT_COUNT = 20000, MAX_READY_COUNT = 64 };

static const char *const PURCHASE =
    "WITH sold AS (UPDATE bench_seats SET sale_count = sale_count + 1, customer_id = $3::int"
    "  WHERE event_id = $1::int AND seat_id = $2::int"
    "  RETURNING event_id, seat_id, customer_id, price_cents),"
    "ordered AS (INSERT INTO bench_orders SELECT $4::bigint, event_id, seat_id, customer_id,"
    "  price_cents, gen_random_uuid(), 'customer' || customer_id || '@example.com', now() FROM sold"
    "  RETURNING order_id, event_id, seat_id)"
    "INSERT INTO bench_audit SELECT order_id, 'web purchase of seat ' || event_id || '/' || seat_id"
    "  || ' in session ' || gen_random_uuid(), now() FROM ordered";

struct client {
  PGconn *connection;
  double intended_start_seconds;
};

static const char *connection_string;
static struct client *clients;
static long client_count;

static double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void exit_unless(int is_successful, PGconn *connection, const char *operation) {
  if (!is_successful) {
    fprintf(stderr, "%s failed: %s\n", operation, PQerrorMessage(connection));
    exit(1);
  }
}

static void *log_in_clients(void *first_index) {
  for (long index = (long)first_index; index < client_count; index += LOGIN_THREAD_COUNT) {
    PGconn *connection = clients[index].connection = PQconnectdb(connection_string);
    exit_unless(PQstatus(connection) == CONNECTION_OK, connection, "the login");
    PGresult *result = PQprepare(connection, "purchase", PURCHASE, 0, NULL);
    exit_unless(PQresultStatus(result) == PGRES_COMMAND_OK, connection, "Parse");
    PQclear(result);
  }
  return NULL;
}

static void send_purchase(PGconn *connection) {
  // The event's rank is log-uniform, which approximates Zipf's law.
  long numbers[] = {(long)pow(EVENT_COUNT + 1, drand48()), 1 + lrand48() % SEAT_COUNT,
                    1 + lrand48() % 50000000, lrand48() << 31 | lrand48()};
  char texts[4][24];
  const char *values[4];
  for (int index = 0; index < 4; index++) {
    snprintf(texts[index], sizeof texts[index], "%ld", numbers[index]);
    values[index] = texts[index];
  }
  exit_unless(PQsendQueryPrepared(connection, "purchase", 4, values, NULL, NULL, 0), connection, "Execute");
}

// Returns whether the purchase has ended. It must have inserted its row.
static int receive_result(PGconn *connection) {
  exit_unless(PQconsumeInput(connection), connection, "a read");
  while (!PQisBusy(connection)) {
    PGresult *result = PQgetResult(connection);
    if (result == NULL) return 1;
    exit_unless(strcmp(PQcmdStatus(result), "INSERT 0 1") == 0, connection, "a purchase");
    PQclear(result);
  }
  return 0;
}

static int compare_doubles(const void *left, const void *right) {
  return (*(const double *)left > *(const double *)right) - (*(const double *)left < *(const double *)right);
}

// Idle clients take turns, so every connection is used. Returns once all purchases have ended.
static void run_window(int poller, long *idle_indexes, double rate, long purchase_count) {
  static long idle_start_index;
  double *latencies = malloc(purchase_count * sizeof *latencies);
  double next_seconds = get_seconds();
  for (long sent_count = 0, ended_count = 0; ended_count < purchase_count;) {
    int can_send = sent_count < purchase_count && sent_count - ended_count < client_count;
    double delay_seconds = can_send ? fmax(0, next_seconds - get_seconds()) : 1;
    struct timespec timeout = {delay_seconds, fmod(delay_seconds, 1) * 1e9};
    struct epoll_event events[MAX_READY_COUNT];
    int ready_count = epoll_pwait2(poller, events, MAX_READY_COUNT, &timeout, NULL);
    for (int index = 0; index < ready_count; index++) {
      struct client *client = &clients[events[index].data.u32];
      if (receive_result(client->connection)) {
        idle_indexes[(idle_start_index + ended_count) % client_count] = client - clients;
        latencies[ended_count++] = 1000 * (get_seconds() - client->intended_start_seconds);
      }
    }
    if (can_send && get_seconds() >= next_seconds) {
      struct client *client = &clients[idle_indexes[(idle_start_index + sent_count++) % client_count]];
      client->intended_start_seconds = next_seconds;
      send_purchase(client->connection);
      next_seconds -= log(1 - drand48()) / rate;
    }
  }
  idle_start_index += purchase_count;
  qsort(latencies, purchase_count, sizeof *latencies, compare_doubles);
  printf("%ld connections: p50 %.2f, p99 %.2f, p99.9 %.2f, max %.2f ms\n", client_count,
         latencies[purchase_count / 2], latencies[purchase_count * 99 / 100],
         latencies[purchase_count * 999 / 1000], latencies[purchase_count - 1]);
  fflush(stdout);
  free(latencies);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 6 || atol(arguments[2]) < 1 || atof(arguments[3]) * atof(arguments[4]) < 1) {
    fprintf(stderr, "usage: %s CONNECTION_STRING CONNECTION_COUNT RATE WINDOW_SECONDS WINDOW_COUNT\n", arguments[0]);
    return 2;
  }
  connection_string = arguments[1];
  client_count = atol(arguments[2]);
  clients = calloc(client_count, sizeof *clients);
  pthread_t threads[LOGIN_THREAD_COUNT];
  for (long index = 0; index < LOGIN_THREAD_COUNT; index++) {
    pthread_create(&threads[index], NULL, log_in_clients, (void *)index);
  }
  for (long index = 0; index < LOGIN_THREAD_COUNT; index++) pthread_join(threads[index], NULL);

  int poller = epoll_create1(0);
  long *idle_indexes = malloc(client_count * sizeof *idle_indexes);
  for (long index = 0; index < client_count; index++) {
    struct epoll_event event = {.events = EPOLLIN, .data.u32 = index};
    epoll_ctl(poller, EPOLL_CTL_ADD, PQsocket(clients[index].connection), &event);
    idle_indexes[index] = index;
  }
  prctl(PR_SET_TIMERSLACK, 1);
  srand48(time(NULL) ^ (long)getpid() << 16);
  double rate = atof(arguments[3]);
  for (long count = atol(arguments[5]); count > 0; count--) {
    run_window(poller, idle_indexes, rate, rate * atof(arguments[4]));
  }
  return 0;
}
