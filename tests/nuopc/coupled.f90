! A NUOPC application: the atmosphere on the first half of the ranks, the ocean on the others, and a connector that
! regrids each way.
!
!     coupled FIRST LAST [shared,threads]
!
! It starts from the files of step FIRST, unless that is 0, and runs until step LAST or until a file STOP appears.
! With `shared` the ocean has a table in its node's memory. With `threads` ESMF gives each two of the atmosphere's ranks
! one task of two threads, and the ranks wake each other by signals.
module driver
  use ESMF
  use NUOPC
  use NUOPC_Driver, only: driver_services => SetServices, label_SetModelServices, label_ModifyCplLists, &
                          NUOPC_DriverAddComp, NUOPC_DriverGetComp
  use NUOPC_Connector, only: connector_services => SetServices
  use NUOPC_Model, only: model_threading => SetVM
  use component, only: model_services => SetServices, check, has_feature
  implicit none
  private
  public :: SetServices

contains
  subroutine SetServices(system, rc)
    type(ESMF_GridComp) :: system
    integer, intent(out) :: rc
    call NUOPC_CompDerive(system, driver_services, rc=rc); call check(rc)
    call NUOPC_CompSpecialize(system, specLabel=label_SetModelServices, specRoutine=assemble, rc=rc); call check(rc)
    call NUOPC_CompSpecialize(system, specLabel=label_ModifyCplLists, specRoutine=fix_sums, rc=rc); call check(rc)
  end subroutine

  subroutine assemble(system, rc)
    type(ESMF_GridComp) :: system
    integer, intent(out) :: rc
    type(ESMF_Info) :: hints
    integer :: ranks, rank
    hints = ESMF_InfoCreate()
    if (has_feature('threads')) call ESMF_InfoSet(hints, '/NUOPC/Hint/PePerPet/MaxCount', 2)
    call ESMF_GridCompGet(system, petCount=ranks, rc=rc); call check(rc)
    call NUOPC_DriverAddComp(system, 'ATM', model_services, model_threading, info=hints, &
                             petList=[(rank, rank=0, ranks / 2 - 1)], rc=rc); call check(rc)
    call NUOPC_DriverAddComp(system, 'OCN', model_services, petList=[(rank, rank=ranks / 2, ranks - 1)], rc=rc); call check(rc)
    call NUOPC_DriverAddComp(system, srcCompLabel='ATM', dstCompLabel='OCN', compSetServicesRoutine=connector_services, rc=rc)
    call check(rc)
    call NUOPC_DriverAddComp(system, srcCompLabel='OCN', dstCompLabel='ATM', compSetServicesRoutine=connector_services, rc=rc)
  end subroutine

  ! ESMF otherwise orders its sums by how fast messages come, under any MPI.
  subroutine fix_sums(system, rc)
    type(ESMF_GridComp) :: system
    integer, intent(out) :: rc
    type(ESMF_CplComp), pointer :: connectors(:)
    character(200) :: couplings(1)
    integer :: at
    nullify (connectors)
    call NUOPC_DriverGetComp(system, connectors, rc=rc); call check(rc)
    do at = 1, size(connectors)
      call NUOPC_CompAttributeGet(connectors(at), name='CplList', valueList=couplings, rc=rc); call check(rc)
      couplings(1) = trim(couplings(1))//':remapMethod=bilinear:srcTermProcessing=0:termOrder=srcseq'
      call NUOPC_CompAttributeSet(connectors(at), name='CplList', valueList=couplings, rc=rc); call check(rc)
    end do
    deallocate (connectors)
  end subroutine
end module

program coupled
  use ESMF
  use component, only: check, first_step, step_seconds, has_feature
  use driver, only: SetServices
  implicit none
  type(ESMF_VM) :: vm
  type(ESMF_GridComp) :: system
  type(ESMF_Clock) :: clock
  type(ESMF_Time) :: origin
  type(ESMF_TimeInterval) :: interval
  integer :: rc, own, rank, step, last_step, stops(1)
  logical :: is_asked

  first_step = argument(1)
  last_step = argument(2)
  call ESMF_Initialize(vm=vm, defaultCalKind=ESMF_CALKIND_NOLEAP, globalResourceControl=has_feature('threads'), rc=rc)
  call check(rc)
  call ESMF_VMGet(vm, localPet=rank)
  call ESMF_TimeSet(origin, yy=2000)
  call ESMF_TimeIntervalSet(interval, s=step_seconds)
  clock = ESMF_ClockCreate(interval, origin + first_step * interval, stopTime=origin + last_step * interval)
  system = ESMF_GridCompCreate(name='earth')
  call ESMF_GridCompSetServices(system, SetServices, userRc=own, rc=rc); call check(rc); call check(own)
  call ESMF_GridCompInitialize(system, clock=clock, userRc=own, rc=rc); call check(rc); call check(own)
  do step = first_step + 1, last_step
    call ESMF_GridCompRun(system, clock=clock, userRc=own, rc=rc); call check(rc); call check(own)
    call ESMF_ClockAdvance(clock)
    if (rank == 0) then
      print '(a,i0)', 'step ', step
      inquire (file='STOP', exist=is_asked)
      stops = merge(1, 0, is_asked)
    end if
    call ESMF_VMBroadcast(vm, stops, 1, 0, rc=rc); call check(rc)
    if (stops(1) == 1) exit
  end do
  call ESMF_GridCompFinalize(system, userRc=own, rc=rc); call check(rc); call check(own)
  call ESMF_Finalize()

contains
  integer function argument(place)
    integer, intent(in) :: place
    character(20) :: text
    call get_command_argument(place, text)
    read (text, *) argument
  end function
end program
