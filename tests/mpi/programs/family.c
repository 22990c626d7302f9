/* Spawns children in a named domain, merges with them, meets them again at a published port, and lets them go. */
#include "check.h"

static void together(MPI_Comm inter, int child) {
    MPI_Comm merged, again;
    char port[MPI_MAX_PORT_NAME] = "";
    MPI_Intercomm_merge(inter, child, &merged);
    CHECK(rank_in(merged) == rank_in(WORLD) + 2 * child && sum_over(merged, 1) == 5);
    int publisher = rank_in(merged) == 0;
    if (publisher) MPI_Open_port(MPI_INFO_NULL, port), MPI_Publish_name("family", MPI_INFO_NULL, port);
    MPI_Barrier(merged);
    if (child) MPI_Lookup_name("family", MPI_INFO_NULL, port);
    (child ? MPI_Comm_connect : MPI_Comm_accept)(port, MPI_INFO_NULL, 0, WORLD, &again);
    CHECK(sum_over(again, 1) == (child ? 2 : 3));
    if (publisher) MPI_Unpublish_name("family", MPI_INFO_NULL, port), MPI_Close_port(port);
    MPI_Comm_free(&merged);
    MPI_Comm_disconnect(&again);
    MPI_Comm_disconnect(&inter);
}

int main(int count, char **words) {
    start(&count, &words);
    MPI_Comm inter;
    MPI_Comm_get_parent(&inter);
    if (inter != MPI_COMM_NULL) {
        char node[MPI_MAX_PROCESSOR_NAME];
        MPI_Get_processor_name(node, &count);
        CHECK(!strncmp(node, words[1], strlen(words[1])));
        together(inter, 1);
        return MPI_Finalize();
    }

    MPI_Info info;
    MPI_Info_create(&info);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    int code = MPI_Comm_spawn("./no-such-program", MPI_ARGV_NULL, 1, info, 0, WORLD, &inter, MPI_ERRCODES_IGNORE);
    CHECK(class_of(code) == MPI_ERR_SPAWN && inter == MPI_COMM_NULL);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_ARE_FATAL);
    for (char **domain = words + 1; *domain; domain++) {
        MPI_Info_set(info, "domain", *domain);
        MPI_Comm_spawn(words[0], (char *[]){*domain, NULL}, 3, info, 0, WORLD, &inter, MPI_ERRCODES_IGNORE);
        together(inter, 0);
    }
    if (rank_in(WORLD) == 0) puts("family: parted");
    while (!exists("stop")) usleep(10000);
    return MPI_Finalize();
}
