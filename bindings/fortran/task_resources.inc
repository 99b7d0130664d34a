! Procedures of the module reprise: scratch memory, the tile cache and library locks.

subroutine allocate_real32_scratch(length, array)
  integer, intent(in) :: length
  real(c_float), pointer, intent(out) :: array(:)
  call c_f_pointer(c_allocate_scratch(int(length, c_size_t), 4_c_size_t), array, [length])
end subroutine

subroutine allocate_real64_scratch(length, array)
  integer, intent(in) :: length
  real(c_double), pointer, intent(out) :: array(:)
  call c_f_pointer(c_allocate_scratch(int(length, c_size_t), 8_c_size_t), array, [length])
end subroutine

subroutine allocate_int32_scratch(length, array)
  integer, intent(in) :: length
  integer(c_int32_t), pointer, intent(out) :: array(:)
  call c_f_pointer(c_allocate_scratch(int(length, c_size_t), 4_c_size_t), array, [length])
end subroutine

subroutine allocate_int64_scratch(length, array)
  integer, intent(in) :: length
  integer(c_int64_t), pointer, intent(out) :: array(:)
  call c_f_pointer(c_allocate_scratch(int(length, c_size_t), 8_c_size_t), array, [length])
end subroutine

! Blocks until no other thread of this process holds the lock called `name`, for a library that is not thread-safe. A
! task holds it until it returns. A thread holds at most one name at a time.
subroutine reprise_lock_library(name)
  character(*), intent(in) :: name
  call c_lock_library(trim(name)//c_null_char)
end subroutine
