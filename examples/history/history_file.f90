! A NetCDF-4 file with the variable temperature(time, cell). It calls the C library, so it needs no netcdf-fortran.
module history_file
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: create_history, append_history, close_history

  integer(c_int), parameter :: nc_netcdf4 = 4096, nc_double = 6
  integer(c_size_t), parameter :: nc_unlimited = 0
  integer(c_int) :: file_id, variable_id
  integer(c_size_t) :: record_count = 0

  interface
    integer(c_int) function nc_create(path, mode, file) bind(c)
      import
      character(kind=c_char), intent(in) :: path(*)
      integer(c_int), value :: mode
      integer(c_int), intent(out) :: file
    end function
    integer(c_int) function nc_def_dim(file, name, length, dimension) bind(c)
      import
      integer(c_int), value :: file
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: length
      integer(c_int), intent(out) :: dimension
    end function
    integer(c_int) function nc_def_var(file, name, value_type, dimension_count, dimensions, variable) bind(c)
      import
      integer(c_int), value :: file, value_type, dimension_count
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), intent(in) :: dimensions(*)
      integer(c_int), intent(out) :: variable
    end function
    integer(c_int) function nc_put_vara_double(file, variable, start, count, values) bind(c)
      import
      integer(c_int), value :: file, variable
      integer(c_size_t), intent(in) :: start(*), count(*)
      real(c_double), intent(in) :: values(*)
    end function
    integer(c_int) function nc_sync(file) bind(c)
      import
      integer(c_int), value :: file
    end function
    integer(c_int) function nc_close(file) bind(c)
      import
      integer(c_int), value :: file
    end function
  end interface

contains
  subroutine check_status(status)
    integer(c_int), intent(in) :: status
    if (status == 0) return
    print '(a, i0)', 'NetCDF has failed with the status ', status
    error stop
  end subroutine

  subroutine create_history(path, cell_count)
    character(*), intent(in) :: path
    integer, intent(in) :: cell_count
    integer(c_int) :: dimensions(2)
    call check_status(nc_create(path//c_null_char, nc_netcdf4, file_id))
    call check_status(nc_def_dim(file_id, 'time'//c_null_char, nc_unlimited, dimensions(1)))
    call check_status(nc_def_dim(file_id, 'cell'//c_null_char, int(cell_count, c_size_t), dimensions(2)))
    call check_status(nc_def_var(file_id, 'temperature'//c_null_char, nc_double, 2, dimensions, variable_id))
  end subroutine

  subroutine append_history(values)
    real(c_double), intent(in) :: values(:)
    call check_status(nc_put_vara_double(file_id, variable_id, [record_count, 0_c_size_t], &
                                         [1_c_size_t, size(values, kind=c_size_t)], values))
    call check_status(nc_sync(file_id))
    record_count = record_count + 1
  end subroutine

  subroutine close_history()
    call check_status(nc_close(file_id))
  end subroutine
end module
