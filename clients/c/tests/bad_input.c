/* Bad input gets `invalid`, and the client works on. The argument is the cluster file of a game server. */
#include "check.h"

#include <inttypes.h>
#include <lanternfall.h>
#include <math.h>
#include <string.h>

#define EVENT "/v1/objects/north-1:stall/events/buy"

static lf_client *client;
static uint64_t tag = UINT64_MAX;

static void expect(int status, const char *text) {
    char start[64];
    snprintf(start, sizeof start, "{\"tag\":%" PRIu64 ",\"status\":%d,\"body\":", tag--, status);
    const char *line = lf_poll(client, PATIENCE_MS);
    CHECK(line);
    if (strncmp(line, start, strlen(start)) != 0 || !strstr(line, text)) {
        fprintf(stderr, "expected %s with %s, and got %s\n", start, text, line);
        abort();
    }
}

static void expect_invalid(void) {
    expect(400, "\"code\":\"invalid\"");
    lf_request(client, tag, "GET", "/v1/objects/north-1:stall", NULL, NULL);
    expect(200, "\"price\":1");
}

static void bad_request(const char *method, const char *path, const char *body, const char *key) {
    lf_request(client, tag, method, path, body, key);
    expect_invalid();
}

static void bad_frame(const char *region, const char *const *ids, const float *xyz, size_t count) {
    lf_frame(client, tag, region, 1, ids, xyz, count);
    expect_invalid();
}

static void bad_opens(void) {
    const char *clusters[] = {NULL, "", "\xff", "{", "{}", "{\"token\": \"t\", \"nodes\": []}", "no-such-file.json"};
    for (size_t at = 0; at < sizeof clusters / sizeof *clusters; at++) {
        char error[200];
        CHECK(!lf_open(clusters[at], error, sizeof error) && strncmp(error, "invalid: ", 9) == 0);
        CHECK(!lf_open(clusters[at], NULL, sizeof error) && !lf_open(clusters[at], error, 0));
    }
    /* The message names the file. Here the buffer ends inside the name's first letter, which takes two bytes. */
    char cut[sizeof "invalid: cluster file " + 1];
    CHECK(!lf_open("\xc3\xa9.json", cut, sizeof cut) && strcmp(cut, "invalid: cluster file ") == 0);
}

static void null_clients(void) {
    lf_request(NULL, 1, "GET", "/v1/objects/cy", NULL, NULL);
    lf_frame(NULL, 1, "north-1", 1, NULL, NULL, 0);
    lf_cancel(NULL, 1);
    CHECK(!lf_poll(NULL, PATIENCE_MS));
    lf_close(NULL);
}

static void bad_requests(void) {
    bad_request(NULL, EVENT, "{}", NULL);
    bad_request("POST", NULL, "{}", NULL);

    bad_request("P\xffST", EVENT, "{}", NULL);
    bad_request("GET", "/v1/objects/north-1:\xc3", NULL, NULL);
    bad_request("GET", "/v1/objects/north-1:stall/stores/open/%ff", NULL, NULL);
    bad_request("POST", EVENT, "{\"args\": \"\xed\xa0\x80\"}", NULL);
    bad_request("POST", EVENT, "{}", "\xff");

    const char *bodies[] = {"{", "[]", "{} {}", "{\"args\": NaN}", "{\"args\": 1e999}", "{\"arg\": 1}", "{\"stay\": -1}"};
    for (size_t at = 0; at < sizeof bodies / sizeof *bodies; at++) bad_request("POST", EVENT, bodies[at], NULL);
    static char deep[100000] = "{\"args\": ";
    memset(deep + strlen(deep), '[', sizeof deep - strlen(deep) - 1);
    bad_request("POST", EVENT, deep, NULL);
    bad_request("POST", EVENT, "{}", "");
    bad_request("GET", "/v1/objects/cy", "{\"set\": {}}", NULL);

    const char *paths[] = {"", "/", "cy", "/v1/objects", "/v1/objects/", "/v1/objects/cy/nothing", "/v1/tokens",
                           "/v1/objects/c y", "/v1/objects/cy#2", "/v1/objects/$map", "/v1/objects/cy?colour=red",
                           "/v1/objects/cy?timeout_ms=0", "/v1/watch", "/v1/watch?ids=", "/v1/regions/a:b/watch"};
    for (size_t at = 0; at < sizeof paths / sizeof *paths; at++) bad_request("GET", paths[at], NULL, NULL);
    bad_request("GET", EVENT, NULL, NULL);
    bad_request("", EVENT, NULL, NULL);
}

static void bad_frames(void) {
    const char *ids[] = {"cy", "di"};
    const float xyz[] = {1, 2, 3, 4, 5, 6};
    bad_frame(NULL, ids, xyz, 2);
    bad_frame("north-1", NULL, xyz, 2);
    bad_frame("north-1", ids, NULL, 2);
    bad_frame("north-\xff", ids, xyz, 2);
    bad_frame("north-1:stall", ids, xyz, 2);
    const char *others[] = {NULL, "", "\xff", "d i", "a:b", "cy"};
    for (size_t at = 0; at < sizeof others / sizeof *others; at++) {
        bad_frame("north-1", (const char *[]){"cy", others[at]}, xyz, 2);
    }
    bad_frame("north-1", ids, (const float[]){1, 2, 3, 4, NAN, 6}, 2);
    bad_frame("north-1", ids, (const float[]){1, 2, 3, 4, 5, -INFINITY}, 2);

    /* A count that no frame may have is refused before the arrays are read. */
    lf_frame(client, tag, "north-1", 1, ids, xyz, SIZE_MAX);
    expect(422, "\"code\":\"limit\"");
    lf_frame(client, tag, "north-1", 1, NULL, NULL, 0);
    expect(200, "\"results\":[]");
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    bad_opens();
    null_clients();
    char error[] = "not yet written";
    client = lf_open(arguments[1], error, sizeof error);
    CHECK(client && !*error);
    lf_cancel(client, 12345);
    bad_requests();
    bad_frames();
    CHECK(!lf_poll(client, 50));

    /* Closing frees the answers and the watches that were never polled. */
    lf_request(client, 1, "GET", "/v1/regions/north-1/watch", NULL, NULL);
    lf_request(client, 2, "GET", "/v1/objects/north-1:stall/watch", NULL, NULL);
    lf_request(client, 3, "GET", "/v1/objects/north-1:stall/key", NULL, NULL);
    lf_close(client);
}
