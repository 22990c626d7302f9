/* Asks in every way who shares its machine. All ways must agree, in every step, and no answer may change.
   Each step prints every rank's host and node. With an argument, it first spawns that many more ranks. */
#include "steps.h"

#include <netdb.h>
#include <sys/utsname.h>

enum { RANKS_MAX = 16, NAME = MPI_MAX_PROCESSOR_NAME };

struct answers {
    char processor[NAME], host[NAME], system[NAME], file[NAME], command[NAME], variable[NAME], commands_id[NAME];
    char entry[NAME], canonical[NAME];
    long id;
    int leader;
};

static void first_line(FILE *stream, char *line, int (*finish)(FILE *)) {
    CHECK(stream && fscanf(stream, "%127s", line) == 1 && finish(stream) == 0);
}

static void ask(MPI_Comm all, struct answers *own) {
    struct utsname system;
    MPI_Comm host;
    memset(own, 0, sizeof *own);
    MPI_Get_processor_name(own->processor, &(int){0});
    CHECK(gethostname(own->host, NAME) == 0 && uname(&system) == 0);
    strcpy(own->system, system.nodename);
    strcpy(own->variable, getenv("HOSTNAME"));
    first_line(fopen("/proc/sys/kernel/hostname", "r"), own->file, fclose);
    first_line(popen("uname -n", "r"), own->command, pclose);
    first_line(popen("hostid", "r"), own->commands_id, pclose);
    struct hostent *entry = gethostbyname(own->host);
    struct addrinfo *found;
    CHECK(entry && getaddrinfo(own->host, NULL, &(struct addrinfo){.ai_flags = AI_CANONNAME}, &found) == 0);
    strcpy(own->entry, entry->h_name), strcpy(own->canonical, found->ai_canonname);
    freeaddrinfo(found);
    own->id = gethostid();
    MPI_Comm_rank(all, &own->leader);
    MPI_Comm_split_type(all, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host);
    MPI_Bcast(&own->leader, 1, MPI_INT, 0, host);
    MPI_Comm_free(&host);
}

static void check_variables(void) {
    MPI_Comm host;
    int place, size;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host);
    MPI_Comm_rank(host, &place);
    MPI_Comm_size(host, &size);
    CHECK(place == atoi(getenv("MPI_LOCALRANKID")) && size == atoi(getenv("MPI_LOCALNRANKS")));
    MPI_Comm_free(&host);
}

int main(int count, char **words) {
    struct answers first, own, all[RANKS_MAX];
    char node[NAME], nodes[RANKS_MAX][NAME];
    MPI_Comm world = MPI_COMM_WORLD, other;
    int rank, size, steps = 0;
    MPI_Init(&count, &words);
    MPI_Comm_get_parent(&other);
    int is_child = other != MPI_COMM_NULL;
    if (count > 1) MPI_Comm_spawn(words[0], MPI_ARGV_NULL, atoi(words[1]), MPI_INFO_NULL, 0, world, &other, MPI_ERRCODES_IGNORE);
    if (other != MPI_COMM_NULL) MPI_Intercomm_merge(other, is_child, &world);
    while (next_step(world)) {
        ask(world, &own);
        if (!steps++) first = own;
        CHECK(!memcmp(&first, &own, sizeof own));
        char *names[] = {own.host, own.system, own.file, own.command, own.variable, own.entry, own.canonical};
        for (int at = 0; at < 7; at++) CHECK(!strcmp(names[at], own.processor));
        CHECK(strtoul(own.commands_id, NULL, 16) == (unsigned)own.id);
        if (!getenv("GROWS")) check_variables();

        causeway_node(node, &(int){0});
        MPI_Comm_rank(world, &rank);
        MPI_Comm_size(world, &size);
        MPI_Allgather(&own, sizeof own, MPI_BYTE, all, sizeof own, MPI_BYTE, world);
        MPI_Allgather(node, NAME, MPI_BYTE, nodes, NAME, MPI_BYTE, world);
        for (int at = 0; at < size; at++) {
            int is_together = all[at].leader == own.leader;
            CHECK(is_together == (all[at].id == own.id) && is_together == !strcmp(all[at].host, own.host));
            if (rank == 0) printf("%s@%s%c", all[at].host, nodes[at], at + 1 < size ? ' ' : '\n');
        }
    }
    return MPI_Finalize();
}
