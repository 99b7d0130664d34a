module tasks
  use, intrinsic :: iso_fortran_env
  use reprise
  implicit none
contains
  subroutine print_sum(task)
    type(reprise_task), intent(in) :: task
    real(real64), allocatable :: values(:)
    allocate (values(reprise_get_argument_length(task, 1)))
    call reprise_get_argument(task, 1, values)
    print '(i0)', nint(sum(values))
  end subroutine
end module

program model
  use tasks
  implicit none
  real(real64), target :: table(3, 3)
  real(real64), pointer :: row(:)
  type(reprise_task_type) :: sum_task
  character(16) :: form
  integer :: index
  call get_command_argument(1, form)
  table = reshape([(index, index=1, 9)], [3, 3])
  row => table(2, :)
  call reprise_initialize()
  sum_task = reprise_define_task('print_sum', print_sum)
  select case (form)
  case ('section')
    call reprise_launch(sum_task, argument1=table(2, :))
  case ('associate')
    associate (forcing => table(2, :))
      call reprise_launch(sum_task, argument1=forcing)
    end associate
  case ('one-column')
    call reprise_launch(sum_task, argument1=table(2, 1:1))
  case ('one-element')
    call reprise_launch(sum_task, argument1=row(2:2))
  end select
  call reprise_finish()
end program
