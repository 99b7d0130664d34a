module tasks
  use, intrinsic :: iso_c_binding
  use reprise
  implicit none
contains
  type(c_ptr) function print_lengths(inputs)
    type(reprise_task), intent(in) :: inputs
    integer :: index
    print '(*(i0, :, 1x))', [(reprise_get_argument_length(inputs, index), index=1, 3)]
    print_lengths = c_null_ptr
  end function

  subroutine keep_object(object)
    type(c_ptr), value :: object
  end subroutine

  subroutine get_objects(suffix)
    character(*), intent(in), optional :: suffix
    character(6) :: text = 'surge'
    character(6, 4) :: wide = 4_'surge'
    character(:), allocatable :: deallocated
    type(c_ptr) :: object
    deallocated = 'ab'
    deallocate (deallocated)
    include 'calls.inc'
  end subroutine

  subroutine use_cache(task)
    type(reprise_task), intent(in) :: task
    call get_objects()
  end subroutine
end module

program model
  use tasks
  call reprise_initialize()
  call reprise_launch(reprise_define_task('use_cache', use_cache))
end program
