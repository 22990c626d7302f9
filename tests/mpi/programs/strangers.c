/* One of two jobs that try to meet. The `server` writes its port's name to a file and listens on a socket. */
#include <sys/socket.h>
#include <sys/un.h>

#include "check.h"

int main(int count, char **words) {
    start(&count, &words);
    char port[MPI_MAX_PORT_NAME] = "", text[MPI_MAX_ERROR_STRING];
    struct sockaddr_un address = {AF_UNIX, "socket"};
    int end = socket(AF_UNIX, SOCK_STREAM, 0);
    MPI_Comm inter;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (!strcmp(words[1], "server")) {
        MPI_Open_port(MPI_INFO_NULL, port), MPI_Publish_name("service", MPI_INFO_NULL, port);
        CHECK(!bind(end, (void *)&address, sizeof address) && !listen(end, 1) && !symlink(port, "port"));
        puts("listening");
        end = accept(end, NULL, NULL);
    } else {
        CHECK(class_of(MPI_Lookup_name("service", MPI_INFO_NULL, port)) == MPI_ERR_NAME);
        CHECK(readlink("port", port, sizeof port - 1) > 0);
        int code = MPI_Comm_connect(port, MPI_INFO_NULL, 0, WORLD, &inter);
        CHECK(class_of(code) == MPI_ERR_PORT && inter == MPI_COMM_NULL);
        MPI_Error_string(code, text, &count), puts(text);
        CHECK(!connect(end, (void *)&address, sizeof address));
    }
    CHECK(MPI_Comm_join(end, &inter) == MPI_SUCCESS && inter == MPI_COMM_NULL);
    return MPI_Finalize();
}
