! The function in the output list only makes the overlap of the two statements certain.
module tasks
  use, intrinsic :: iso_fortran_env
  use reprise
  implicit none
contains
  subroutine print_warning(task)
    type(reprise_task), intent(in) :: task
    call sleep(1)
    print '(a)', 'warning: thin layer'
  end subroutine

  integer function compute_budget()
    call sleep(2)
    compute_budget = 7
  end function
end module

program model
  use tasks
  implicit none
  integer :: budget
  call reprise_initialize()
  open (output_unit, file='model.log')
  call reprise_launch(reprise_define_task('print_warning', print_warning))
  call reprise_flush_launches()
  if (command_argument_count() == 0) then
    print '(a, i0)', 'budget ', compute_budget()
  else
    budget = compute_budget()
    print '(a, i0)', 'budget ', budget
  end if
  call reprise_finish()
end program
