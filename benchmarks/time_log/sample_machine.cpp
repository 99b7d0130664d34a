// Runs a command, and logs the machine's CPU time, packets and disk time five times a second.
#include <sys/wait.h>
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>
long get_time() { return std::chrono::duration_cast<std::chrono::milliseconds>(std::chrono::system_clock::now().time_since_epoch()).count(); }
int main(int, char** arguments) {
  FILE* log = fopen(arguments[1], "we");
  fprintf(log, "E %ld 0 launch 0\n", get_time() % 10000000); fflush(log);
  const pid_t child = fork();
  if (child == 0) { execvp(arguments[2], arguments + 2); _exit(127); }
  std::vector<long> last(7);
  long last_window = 0;
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    if (get_time() / 200 != last_window) {
      last_window = get_time() / 200;
      std::string word; long cpu[8]{};
      std::ifstream stat("/proc/stat"); stat >> word; for (long& value : cpu) stat >> value;
      std::ifstream agent("/proc/" + std::to_string(child) + "/stat"); long user = 0, system = 0;
      for (int index = 0; index < 13; ++index) agent >> word;
      agent >> user >> system;
      long segments = 0, retransmissions = 0;
      std::ifstream snmp("/proc/net/snmp");
      for (std::string line; getline(snmp, line);) if (line.rfind("Tcp: 1", 0) == 0) { std::istringstream fields(line); for (int index = 0; index < 11; ++index) fields >> word; fields >> segments >> retransmissions; }
      // busy, idle, iowait, steal, agent in units of 10 ms; TCP segments; retransmissions
      const std::vector<long> values{cpu[0] + cpu[1] + cpu[2] + cpu[5] + cpu[6], cpu[3], cpu[4], cpu[7], user + system, segments, retransmissions};
      fprintf(log, "M %ld", get_time() % 10000000);
      for (size_t index = 0; index < values.size(); ++index) fprintf(log, " %ld", values[index] - last[index]);
      fputc('\n', log); fflush(log); last = values;
    }
    usleep(1000 * (50 - get_time() % 50));
  }
  fprintf(log, "E %ld 0 exit %d\n", get_time() % 10000000, status);
  fclose(log);
}
