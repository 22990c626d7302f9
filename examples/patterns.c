/* Communication patterns other than the coupled model's, for trying placement. The ranks form groups. At
 * each step a group computes, then makes rounds of a ring halo and a reduction. Groups are linked thus:
 *
 *   ensemble   all groups share a reduction every tenth step, as in data assimilation
 *   pipeline   each group hands a block to the next at every step, and does not wait for it to arrive
 *   stencil    there is one group, which no split can help
 *
 * It prints the same progress lines and last line as the coupled model. */
#include "common.h"

enum { ROUNDS = 10, BLOCK_WORDS = 4096, MEETING_EVERY = 10, HALO = 0, BLOCK = 1 };

static uint64_t compute(uint64_t state, double work) {
    for (long at = 0; at < work * 1e6; at++) state = (state ^ state >> 29) * 0xbf58476d1ce4e5b9u + 1;
    return state;
}

static uint64_t make_rounds(uint64_t state, long step, MPI_Comm group) {
    int rank, size;
    MPI_Comm_rank(group, &rank);
    MPI_Comm_size(group, &size);
    for (int round = 0; round < ROUNDS; round++) {
        uint64_t out[2] = {step * ROUNDS + round, state}, in[2], sum[2];
        MPI_Sendrecv(out, 2, MPI_UINT64_T, (rank + 1) % size, HALO, in, 2, MPI_UINT64_T, (rank + size - 1) % size,
                     HALO, group, MPI_STATUS_IGNORE);
        MPI_Allreduce(in, sum, 2, MPI_UINT64_T, MPI_SUM, group);
        CHECK(in[0] == out[0] && sum[0] == out[0] * size, "step %ld: a halo was lost or repeated", step);
        state = mix(state + in[1]) + sum[1];
    }
    return state;
}

int main(int count, char **words) {
    Ending ending = {0};
    double groups_given = 4, work = 1, memory_mb = 1;
    const char *pattern = "ensemble", *order = "blocks";
    MPI_Init(&count, &words);
    read_options(count, words, (Option[]){
        {"--pattern", "NAME  ensemble, pipeline or stencil (ensemble)", NULL, &pattern},
        {"--steps", "N     end after step N (100, unless another end is given)", &ending.steps, NULL},
        ENDING_OPTIONS(ending),
        {"--groups", "N     groups of equal size (4)", &groups_given, NULL},
        {"--order", "NAME  blocks or interleaved (blocks)", NULL, &order},
        {"--work", "M     millions of iterations a rank a step (1)", &work, NULL},
        {"--memory", "MB    incompressible state a rank (1)", &memory_mb, NULL},
        {0}});
    setvbuf(stdout, NULL, _IOLBF, 0);

    int rank, size, pipeline = !strcmp(pattern, "pipeline"), interleaved = !strcmp(order, "interleaved");
    int groups = strcmp(pattern, "stencil") ? (int)groups_given : 1;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    CHECK(pipeline || !strcmp(pattern, "ensemble") || !strcmp(pattern, "stencil"), "no pattern is called %s", pattern);
    CHECK(interleaved || !strcmp(order, "blocks"), "no order is called %s", order);
    CHECK(groups > 0 && size % groups == 0, "%d ranks do not make %d equal groups", size, groups);
    int index = interleaved ? rank % groups : rank / (size / groups), stride = interleaved ? 1 : size / groups;
    MPI_Comm group;
    MPI_Comm_split(MPI_COMM_WORLD, index, rank, &group);

    size_t bulk_words = memory_mb * 1e6 / 8 + 1;
    uint64_t *bulk = allocate(bulk_words, sizeof *bulk), state = rank;
    for (size_t at = 0; at < bulk_words; at++) bulk[at] = state = mix(state);

    static uint64_t out[BLOCK_WORDS], in[BLOCK_WORDS];
    MPI_Request handed = MPI_REQUEST_NULL;
    double began = MPI_Wtime();
    long step = 0;
    for (int last = 0; !last;) {
        step++;
        if (pipeline && index > 0) {
            MPI_Recv(in, BLOCK_WORDS, MPI_UINT64_T, rank - stride, BLOCK, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            CHECK(in[0] == (uint64_t)step, "step %ld: a block was lost or repeated", step);
            for (int at = 2; at < BLOCK_WORDS; at++) state = mix(state + in[at]);
        }
        state = make_rounds(compute(state, work), step, group);
        /* Every page changes at every step, as a model's fields do. */
        for (size_t at = state % 512; at < bulk_words; at += 512) bulk[at] ^= state;

        /* The word to end travels with the traffic that the pattern has anyway. */
        uint64_t mine[2] = {0, state}, all[2];
        if (pipeline || step % MEETING_EVERY == 0 || step == ending.steps) {
            mine[0] = pipeline && index > 0 ? in[1] : rank == 0 && should_end(&ending, step, MPI_Wtime() - began);
            MPI_Allreduce(mine, all, 2, MPI_UINT64_T, MPI_SUM, pipeline ? group : MPI_COMM_WORLD);
            last = all[0] != 0;
            state += all[1];
        }
        if (pipeline && index < groups - 1) {
            MPI_Wait(&handed, MPI_STATUS_IGNORE);
            out[0] = step, out[1] = last;
            for (int at = 2; at < BLOCK_WORDS; at++) out[at] = mix(state + at);
            MPI_Isend(out, BLOCK_WORDS, MPI_UINT64_T, rank + stride, BLOCK, MPI_COMM_WORLD, &handed);
        }
        /* A pipeline's step is done when its last group has done it. */
        if (rank == (pipeline ? size - 1 : 0)) printf("step %ld seconds %.3f\n", step, MPI_Wtime() - began);
    }
    MPI_Wait(&handed, MPI_STATUS_IGNORE);

    uint64_t checksum;
    for (size_t at = 0; at < bulk_words; at++) state = mix(state + bulk[at]);
    MPI_Reduce(&state, &checksum, 1, MPI_UINT64_T, MPI_BXOR, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("patterns: ok steps %ld checksum %016lX\n", step, checksum);
    MPI_Finalize();
    return 0;
}
