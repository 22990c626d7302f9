/* Keeps its old restart file open while it puts a new one in its place. It lists no directory. */
#include "case.h"

int main(void) {
    begin();
    ready();
    open("restart", O_RDONLY);
    ready();
    close(creat("restart.new", 0644));
    rename("restart.new", "restart");
    ready();
    return end(1, "");
}
