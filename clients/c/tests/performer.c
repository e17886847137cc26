/* For the table of proxy faults. It reads a method, a path and a body, each on a line, and prints the first line that
 * the request gets. The argument is a cluster file's text. */
#include "check.h"

#include <lanternfall.h>
#include <string.h>

enum { LINE_BYTES = 4096 };

static int read_line(char *line) {
    if (!fgets(line, LINE_BYTES, stdin)) return 0;
    line[strcspn(line, "\n")] = 0;
    return 1;
}

int main(int count, char **arguments) {
    char method[LINE_BYTES], path[LINE_BYTES], body[LINE_BYTES];
    CHECK(count == 2);
    lf_client *client = lf_open(arguments[1], NULL, 0);
    CHECK(client);
    while (read_line(method) && read_line(path) && read_line(body)) {
        lf_request(client, 1, method, path, body, NULL);
        const char *line = lf_poll(client, PATIENCE_MS);
        CHECK(line);
        lf_cancel(client, 1);
        puts(line);
        fflush(stdout);
    }
    lf_close(client);
}
