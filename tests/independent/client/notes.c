/* Writes that are neither closed nor synced, and that another client looks for once a message has come from their writer.
 *
 * A note is one number, told in three ways: as the first bytes of a file, as that file's length, and as a new name. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client.h"

#define CLIENTS_MAX 512

static int open_notes(int client, int flags) {
    char name[32];
    sprintf(name, "notes-%d", client);
    return open(name, flags, 0644);
}

void leave_a_note(const char *occasion) {
    static int file, number;
    char name[32];
    if (!file) file = open_notes(me, O_WRONLY | O_CREAT);
    sprintf(name, "flag-%d-%d", me, ++number);
    /* The name comes first, since making it may wait for home and so push earlier writes there. */
    int flag = open(name, O_WRONLY | O_CREAT | O_EXCL, 0644);
    require(flag >= 0 && !close(flag), "flag");
    require(pwrite(file, "", 1, sizeof number + number - 1) == 1, "note");
    require(pwrite(file, &number, sizeof number, 0) == sizeof number, "note");
    record("noted %s %d %d", occasion, world.step, number);
}

/* The file stays open, and the next name has been looked for in vain, so each may be in a cache. */
void read_a_note(const char *occasion, int writer) {
    static int files[CLIENTS_MAX], flags[CLIENTS_MAX];
    struct stat status = {0};
    char name[32];
    int number = 0;
    if (files[writer] <= 0) files[writer] = open_notes(writer, O_RDONLY);
    require(pread(files[writer], &number, sizeof number, 0) >= 0 && !fstat(files[writer], &status), "note");
    for (;; flags[writer]++) {
        sprintf(name, "flag-%d-%d", writer, flags[writer] + 1);
        if (access(name, F_OK)) break;
    }
    record("saw %s %d %d %d %ld %d", occasion, world.step, writer, number, (long)status.st_size - (long)sizeof number,
           flags[writer]);
}

void post_a_task(void) {
    char name[32];
    sprintf(name, "task-%d", world.step);
    int file = open(name, O_WRONLY | O_CREAT | O_EXCL, 0644);
    require(file >= 0 && !close(file), "task");
}

/* All race for it, by its name. Its maker knows best that it is there, and so tries when the others' calls are arriving. */
void claim_the_task(int is_its_maker) {
    char name[32], taken[32];
    sprintf(name, "task-%d", world.step);
    sprintf(taken, "taken-%d-%d", world.step, me);
    if (is_its_maker) usleep(draw(1000 << draw(8)));
    record("claimed %d %d", world.step, (draw(2) ? rename(name, taken) : unlink(name)) ? errno : 0);
}
