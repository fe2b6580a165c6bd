#include "cli/command.h"

int main(int argc, char** argv) { return cellfs::cli::run_command_line(argc, argv); }
