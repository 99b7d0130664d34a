module tasks
  use reprise
  implicit none
contains
  subroutine call_intrinsic(task)
    type(reprise_task), intent(in) :: task
    character(32) :: intrinsic_name, terminal_name
    character :: letter
    integer :: outcome, status, values(13)
    call reprise_get_argument(task, 1, intrinsic_name)
    letter = '?'
    values = -1
    select case (intrinsic_name)
    case ('fgetc')
      status = fgetc(10, letter)
      outcome = iachar(letter)
    case ('fputc')
      outcome = fputc(10, 'x')
    case ('fnum')
      outcome = merge(1, 0, fnum(10) >= 0)
    case ('ftell')
      outcome = int(ftell(10))
    case ('fstat')
      status = fstat(10, values)
      outcome = values(8)
    case ('isatty')
      outcome = merge(1, 0, isatty(10))
    case ('ttynam')
      terminal_name = ttynam(10)
      outcome = index(terminal_name, '/dev/')
    case default
      outcome = call_subroutine(intrinsic_name)
    end select
    call reprise_set_result(task, outcome)
  end subroutine

  ! One scope cannot use an intrinsic both as a function and as a subroutine.
  integer function call_subroutine(intrinsic_name) result(outcome)
    character(*), intent(in) :: intrinsic_name
    character(32) :: terminal_name
    character :: letter
    integer :: values(13)
    letter = '?'
    values = -1
    select case (intrinsic_name)
    case ('call-fgetc')
      call fgetc(10, letter)
      outcome = iachar(letter)
    case ('call-fputc')
      call fputc(10, 'x', outcome)
    case ('call-fseek')
      call fseek(10, 2, 0, outcome)
    case ('call-ftell')
      call ftell(10, outcome)
    case ('call-fstat')
      call fstat(10, values, outcome)
      outcome = values(8)
    case ('call-ttynam')
      call ttynam(10, terminal_name)
      outcome = index(terminal_name, '/dev/')
    case ('call-fputc-and-flush')
      open (11, file='letter.txt', access='stream')
      call fputc(11, 'x')
      call flush()
      call stat('letter.txt', values)
      outcome = values(8)
      close (11, status='delete')
    end select
  end function
end module

program model
  use tasks
  implicit none
  type(reprise_future) :: future
  character(32) :: intrinsic_name, path, is_control
  integer :: outcome
  call reprise_initialize()
  call get_command_argument(1, intrinsic_name)
  call get_command_argument(2, path)
  call get_command_argument(3, is_control)
  open (10, file=path, access='stream', action=merge('readwrite', 'read     ', index(intrinsic_name, 'fputc') > 0))
  if (path == 'table.txt') call fseek(10, 1, 0)
  call reprise_launch(reprise_define_task('call_intrinsic', call_intrinsic, reprise_int32), argument1=intrinsic_name, &
                      result=future)
  if (is_control == 'True') call reprise_wait(future, outcome)
  close (10)
  call reprise_wait(future, outcome)
  print '(i0)', outcome
end program
