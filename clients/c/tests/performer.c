/* For the clients' shared tables. A request is a method, a path, a body and a key, each on a line, and the first has the
 * tag 1. The line `POLL` prints the next answer or event. The argument is a cluster file's text. */
#include "check.h"

#include <lanternfall.h>
#include <string.h>

enum { LINE_BYTES = 1 << 16 };

static int read_line(char *line) {
    if (!fgets(line, LINE_BYTES, stdin)) return 0;
    line[strcspn(line, "\n")] = 0;
    return 1;
}

int main(int count, char **arguments) {
    static char method[LINE_BYTES], path[LINE_BYTES], body[LINE_BYTES], key[LINE_BYTES];
    CHECK(count == 2);
    lf_client *client = lf_open(arguments[1], NULL, 0);
    if (!client) return 0;
    for (uint64_t tag = 1; read_line(method);) {
        if (strcmp(method, "POLL") == 0) {
            const char *line = lf_poll(client, PATIENCE_MS);
            CHECK(line);
            puts(line);
            fflush(stdout);
        } else {
            CHECK(read_line(path) && read_line(body) && read_line(key));
            lf_request(client, tag++, method, path, body, *key ? key : NULL);
        }
    }
    lf_close(client);
}
