module tasks
  use, intrinsic :: iso_c_binding
  use reprise
  implicit none
contains
  type(c_ptr) function build_object(inputs)
    type(reprise_task), intent(in) :: inputs
    print '(a)', 'built'
    build_object = c_null_ptr
  end function

  subroutine keep_object(object)
    type(c_ptr), value :: object
  end subroutine

  subroutine use_cache(task)
    type(reprise_task), intent(in) :: task
    character(kind=4, len=8) :: text
    type(c_ptr) :: object
    integer :: code
    do code = 65, 321, 256
      text = char(code, 4)
      object = reprise_get_cached(1, build_object, keep_object, text(1:LENGTH))
    end do
  end subroutine
end module

program model
  use tasks
  call reprise_initialize()
  call reprise_launch(reprise_define_task('use_cache', use_cache))
end program
