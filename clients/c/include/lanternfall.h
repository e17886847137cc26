/* Lanternfall's client for game engines. Link with -llanternfall_c. The manual is docs/engine-clients.md.
 *
 * All text is UTF-8 that ends with a zero. The library copies its arguments before it returns, and never calls back.
 * Any thread may send or cancel, and one thread polls. Only lf_open, lf_close and a waiting poll block.
 * A null client is ignored.
 */
#ifndef LANTERNFALL_H
#define LANTERNFALL_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct lf_client lf_client;

/* Connects, and starts the library's thread. `cluster_json` is a cluster file's text, or its path.
 * On failure it returns NULL, and writes "CODE: MESSAGE" to `error` unless that is NULL. */
lf_client *lf_open(const char *cluster_json, char *error, size_t error_size);

/* Sends a request with a path and a body of the HTTP API. `body` and the idempotency `key` may be NULL.
 * Choose any `tag`: it comes back with the request's one answer, or with each event of a watch. */
void lf_request(lf_client *client, uint64_t tag, const char *method, const char *path, const char *body,
                const char *key);

/* Sends all of a region's positions: `count` ids, and three floats for each. It is answered as a request is.
 * Events that are sent after it see these positions. */
void lf_frame(lf_client *client, uint64_t tag, const char *region, uint64_t number, const char *const *ids,
              const float *xyz, size_t count);

/* Ends the watch that has this tag. No later poll returns an event of it. Any other request goes on. */
void lf_cancel(lf_client *client, uint64_t tag);

/* Returns one line of JSON, or NULL if none comes within `wait_ms`. The line is good until the next poll or lf_close.
 * It has one of these forms, with the fields in this order and no spaces between them:
 *
 *   {"tag":7,"status":200,"body":{...}}    the answer to a request, or the failure that ends a watch
 *   {"tag":8,"event":"emit","data":{...}}  an event of a watch
 */
const char *lf_poll(lf_client *client, uint32_t wait_ms);

/* Waits until the requests under way have ended, drops their answers, and frees the client.
 * No other call on this client may be running, or follow. */
void lf_close(lf_client *client);

#ifdef __cplusplus
}
#endif

#endif
