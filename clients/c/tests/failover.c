/* Sends frames at 30 Hz from one thread and purchases from another, while tests/engines breaks the cluster.
 * The arguments are a game server's cluster file, and the body of a purchase. That test judges what this prints. */
#define _POSIX_C_SOURCE 200809L
#include "check.h"

#include <lanternfall.h>
#include <pthread.h>
#include <stdatomic.h>
#include <time.h>

enum { TICKS = 300, PURCHASES_A_TICK = 5, AVATARS = 100, FIRST_PURCHASE = 1000 };

static lf_client *client;
static atomic_int calls;

static double now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec * 1e3 + (double)now.tv_nsec / 1e6;
}

static void note_call(double began_ms) {
    double took_ms = now_ms() - began_ms;
    calls++;
    if (took_ms >= 5) printf("{\"slow_ms\":%.1f}\n", took_ms);
}

static void end_tick(void) { nanosleep(&(struct timespec){.tv_nsec = 33000000}, NULL); }

static void *buy(void *body) {
    for (uint64_t number = 0; number < TICKS * PURCHASES_A_TICK; number++) {
        double began_ms = now_ms();
        lf_request(client, FIRST_PURCHASE + number, "POST", "/v1/objects/north-1:stall/events/buy", body, NULL);
        note_call(began_ms);
        if ((number + 1) % PURCHASES_A_TICK == 0) end_tick();
    }
    return NULL;
}

int main(int count, char **arguments) {
    CHECK(count == 3 && (client = lf_open(arguments[1], NULL, 0)));
    char names[AVATARS][16];
    const char *ids[AVATARS];
    float xyz[3 * AVATARS] = {0};
    for (int at = 0; at < AVATARS; at++) {
        snprintf(names[at], sizeof names[at], "walker-%d", at);
        ids[at] = names[at];
    }
    pthread_t buyer;
    CHECK(pthread_create(&buyer, NULL, buy, arguments[2]) == 0);

    int answers = 0;
    for (uint64_t number = 1; number <= TICKS; number++) {
        xyz[0] = (float)number;
        double began_ms = now_ms();
        lf_frame(client, number, "north-1", number, ids, xyz, AVATARS);
        note_call(began_ms);
        for (;; answers++) {
            began_ms = now_ms();
            const char *line = lf_poll(client, 0);
            note_call(began_ms);
            if (!line) break;
            puts(line);
        }
        fflush(stdout);
        end_tick();
    }
    pthread_join(buyer, NULL);
    /* The last wait would show an answer too many. */
    for (const char *line; (line = lf_poll(client, answers < TICKS * (1 + PURCHASES_A_TICK) ? PATIENCE_MS : 300));) {
        puts(line);
        answers++;
    }
    printf("{\"calls\":%d}\n", calls);
    lf_close(client);
}
