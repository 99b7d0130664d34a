module tasks
  use, intrinsic :: iso_fortran_env
  use reprise
  implicit none
  type settings_type
    character(16) :: label = 'surge-a_phase000'
    integer :: step_count = 0
  end type
contains
  subroutine raise_level(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: level(:)
    call reprise_get_view(task, 1, reprise_read_write, level)
    level = level + 1
  end subroutine
end module

program model
  use tasks
  implicit none
  type(reprise_partition) :: tiles
  type(reprise_field) :: level
  type(reprise_task_type) :: raise_task
  type(settings_type) :: settings
  character(16) :: text
  integer :: step = 0
  call get_command_argument(1, text)
  read (text, *) settings%step_count
  call reprise_initialize()
  tiles = reprise_create_partition(4, 1)
  level = reprise_create_field('level', tiles, reprise_real64)
  raise_task = reprise_define_task('raise_level', raise_level)
  do while (step < settings%step_count)
    call reprise_register_loop_state(step, LABEL)
    step = step + 1
    write (settings%label(14:16), '(i3.3)') step
    call reprise_launch(raise_task, [reprise_access(level, tiles%whole, reprise_read_write)])
  end do
  print '(a)', settings%label
end program
