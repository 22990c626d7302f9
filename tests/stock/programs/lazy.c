/* Prints how much stack the loader sets aside for registers when it binds a symbol lazily. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>

extern unsigned char *_GLOBAL_OFFSET_TABLE_[];

int main(int count, char **words) {
    MPI_Init(&count, &words);
    /* The trampoline begins by subtracting a variable from the stack pointer. */
    unsigned char *code = _GLOBAL_OFFSET_TABLE_[2];
    while (!(code[0] == 0x48 && code[1] == 0x2b && code[2] == 0x25)) code++;
    printf("%ld", *(long *)(code + 7 + *(int32_t *)(code + 3)));
    return MPI_Finalize();
}
