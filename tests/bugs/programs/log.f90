! Adds a line to its log for each word of its input, as a model that goes on from an earlier run does.
program log
  use mpi
  character(20) :: word, name
  integer :: rank, error, status
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  write (name, '("diag.", i0)') rank
  open (10, file=name, position='append')
  if (rank == 0) print '(a)', 'opened'
  do
    flush (6)
    if (rank == 0) read (*, *, iostat=status) word
    if (rank == 0 .and. status /= 0) word = ''
    call MPI_Bcast(word, len(word), MPI_CHARACTER, 0, MPI_COMM_WORLD, error)
    if (word == '') exit
    write (10, '(a)') trim(word)
    flush (10)
    call MPI_Barrier(MPI_COMM_WORLD, error)
    if (rank == 0) print '(2a)', 'wrote ', trim(word)
  end do
  close (10)
  call MPI_Finalize(error)
end
