! Goes on with an earlier segment's log, as a model does. It waits for a line of input at each gate.
program diary
    use mpi
    integer :: error
    call MPI_Init(error)
    call gate
    open (10, file='model.log', position='append')
    write (10, '(a)') 'day 2'
    call gate
    write (10, '(a)') 'day 3'
    close (10)
    call MPI_Finalize(error)
contains
    subroutine gate
        print '(a)', 'ready'
        flush (6)
        read (*, *, iostat=error)
    end subroutine
end program
