module tasks
  use, intrinsic :: iso_c_binding
  use reprise
  implicit none
contains
  type(c_ptr) function print_inputs(inputs)
    type(reprise_task), intent(in) :: inputs
    character(:), allocatable :: text
    integer :: index
    do index = 1, 4
      if (index == 2) cycle
      text = repeat(' ', reprise_get_argument_length(inputs, index))
      call reprise_get_argument(inputs, index, text)
      print '(a)', text
    end do
    print_inputs = c_null_ptr
  end function

  subroutine keep_object(object)
    type(c_ptr), value :: object
  end subroutine

  subroutine use_cache(task)
    type(reprise_task), intent(in) :: task
    character(4) :: word = 'tide'
    character(9) :: label = 'a-tide'
    type(c_ptr) :: object
    object = reprise_get_cached(1, print_inputs, keep_object, INPUTS)
  end subroutine
end module

program model
  use tasks
  call reprise_initialize()
  call reprise_launch(reprise_define_task('use_cache', use_cache))
end program
