/* An MPI program that needs no other rank. */
#include "case.h"

int main(void) {
    begin();
    return end(size == 1, "failed");
}
