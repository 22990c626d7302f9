/* Sends two records whose type has a resized member and a plain one, and prints what arrives. */
#include "case.h"
#include <stddef.h>

struct point { double x; char kind; };
struct record { struct point at; double mass, charge; };

int main(int count, char **arguments) {
    struct record out[2] = {{{1, 'a'}, 2, 3}, {{4, 'b'}, 5, 6}}, in[2] = {0};
    MPI_Datatype point, record;
    MPI_Aint lower, extent;
    begin();
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, offsetof(struct point, kind)}, (MPI_Datatype[]){MPI_DOUBLE, MPI_CHAR}, &point);
    if (atoi(arguments[1])) MPI_Type_create_resized(point, 0, sizeof(struct point), &point);
    MPI_Type_create_struct(2, (int[]){1, 2}, (MPI_Aint[]){0, offsetof(struct record, mass)}, (MPI_Datatype[]){point, MPI_DOUBLE}, &record);
    MPI_Type_commit(&record);
    MPI_Type_get_extent(record, &lower, &extent);
    MPI_Sendrecv(out, 2, record, 0, 0, in, 2, record, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("extent %ld, second record %g %g %g\n", (long)extent, in[1].at.x, in[1].mass, in[1].charge);
    MPI_Finalize();
}
