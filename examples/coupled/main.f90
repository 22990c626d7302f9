! A coupled ocean-atmosphere model with the communication of a real one: an ocean that makes many
! dependent reductions a step, an atmosphere that exchanges halos, and rare, lagged coupling.
! It is plain MPI, and knows nothing of Causeway.
program coupled
  use mpi
  use, intrinsic :: iso_fortran_env, only: int64, output_unit, real64
  use settings
  use grid
  use physics
  use coupler
  implicit none

  integer :: step, last_step, history, error
  integer(int64) :: hash
  real(real64) :: began, polled, heat_at_start, mean

  call MPI_Init(error)
  call read_settings()
  call make_grid()
  call make_coupler()
  call start_state()
  step = 0
  if (restart_in /= '') call transfer_restart(restart_in, step, writing=.false.)
  if (world_rank == 0 .and. history_file /= '') call open_history()
  heat_at_start = heat(MPI_COMM_WORLD)
  last_step = steps
  began = MPI_Wtime()
  polled = began

  do while (step < last_step)
    call start_coupling(step, last_step)
    step = step + 1
    if (ocean) call step_ocean()
    if (.not. ocean) call step_atmosphere()
    call step_columns(step)
    call finish_coupling(step, last_step)
    if (ocean) call report_step()
  end do

  if (.not. abs(heat(MPI_COMM_WORLD)/heat_at_start - 1) < 1e-9_real64) call fail('heat is not conserved')
  if (restart_out /= '') call transfer_restart(restart_out, step, writing=.true.)
  hash = checksum(MPI_COMM_WORLD, whole=.true.)
  if (world_rank == 0) then
    if (history_file /= '') close (history)
    write (output_unit, '(a,i0,a,z16.16)') 'coupled: ok steps ', step, ' checksum ', hash
  end if
  call free_grid()
  call MPI_Finalize(error)

contains

  subroutine open_history()
    character(200) :: cause

    open (newunit=history, file=history_file, position='append', iostat=error, iomsg=cause, &
          status=trim(merge('replace', 'unknown', restart_in == '')))
    if (error /= 0) call fail(trim(cause))
  end subroutine

  ! Rank 0 prints progress and decides when to end. The atmosphere hears of that in the next coupling.
  subroutine report_step()
    real(real64) :: now
    logical :: asked

    mean = heat(component)/(n*n*component_size)
    hash = checksum(component, whole=.false.)
    if (world_rank == 0) then
      now = MPI_Wtime()
      write (output_unit, '(a,i0,a,f0.3)') 'step ', step, ' seconds ', now - began
      flush (output_unit)
      if (history_file /= '') then
        write (history, '(i0,1x,es24.17,1x,z16.16)') step, mean, hash
        flush (history)
      end if
      asked = .false.
      if (stop_file /= '' .and. now - polled > 0.5) then
        inquire (file=stop_file, exist=asked)
        polled = now
      end if
      if (asked .or. now - began >= seconds) last_step = min(last_step, step + 1)
    end if
    call MPI_Bcast(last_step, 1, MPI_INTEGER, 0, component, error)
  end subroutine

end program
